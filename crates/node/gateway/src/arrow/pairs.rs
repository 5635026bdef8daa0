//! Pairs as two columns of `uint64`, or with text ids of `utf8`: `left` and `right`.

use arrow_ipc::{
    Buffer, Field, FieldArgs, FieldNode, Int, IntArgs, Message, MessageArgs, MessageHeader, MetadataVersion,
    RecordBatch, RecordBatchArgs, Schema, SchemaArgs, Type, Utf8, Utf8Args,
};
use flatbuffers::{FlatBufferBuilder, UnionWIPOffset, WIPOffset};

use super::CONTINUATION;

pub(crate) const END_OF_STREAM: [u8; 8] = [0xff, 0xff, 0xff, 0xff, 0, 0, 0, 0];

/// The message that a stream starts with.
pub(crate) fn pairs_schema(has_text_ids: bool) -> Vec<u8> {
    let mut builder = FlatBufferBuilder::new();
    let fields = ["left", "right"].map(|name| {
        let name = Some(builder.create_string(name));
        let (type_type, type_) = match has_text_ids {
            true => (Type::Utf8, Utf8::create(&mut builder, &Utf8Args {}).as_union_value()),
            false => {
                (Type::Int, Int::create(&mut builder, &IntArgs { bitWidth: 64, is_signed: false }).as_union_value())
            }
        };
        let children = Some(builder.create_vector::<WIPOffset<Field>>(&[]));
        Field::create(&mut builder, &FieldArgs { name, type_type, type_: Some(type_), children, ..Default::default() })
    });
    let fields = Some(builder.create_vector(&fields));
    let schema = Schema::create(&mut builder, &SchemaArgs { fields, ..Default::default() });
    message(builder, MessageHeader::Schema, schema.as_union_value(), 0)
}

/// The message for some pairs.
pub(crate) fn pairs_batch(lefts: &[u64], rights: &[u64]) -> Vec<u8> {
    let (length, column_bytes) = (lefts.len() as i64, size_of_val(lefts) as i64);
    // Each column has an empty bitmap of nulls, and then its values.
    let buffers = [0, column_bytes].map(|start| [Buffer::new(start, 0), Buffer::new(start, column_bytes)]);
    let mut bytes = batch_head(length, buffers.as_flattened(), 2 * column_bytes as usize);
    bytes.extend(lefts.iter().chain(rights).flat_map(|id| id.to_le_bytes()));
    bytes
}

/// The same for pairs of names.
pub(crate) fn named_pairs_batch<'a>(pairs: impl ExactSizeIterator<Item = [&'a str; 2]> + Clone) -> Vec<u8> {
    let (mut body, mut buffers) = (Vec::new(), Vec::new());
    for column in [0, 1].map(|at| pairs.clone().map(move |pair| pair[at].as_bytes())) {
        let ends = column.clone().scan(0, |end, text| {
            *end += text.len() as u32;
            Some(*end)
        });
        let offsets = Vec::from_iter([0].into_iter().chain(ends).flat_map(u32::to_le_bytes));
        for buffer in [Vec::new(), offsets, Vec::from_iter(column).concat()] {
            buffers.push(Buffer::new(body.len() as i64, buffer.len() as i64));
            body.extend(buffer);
            body.resize(body.len().next_multiple_of(8), 0);
        }
    }
    [batch_head(pairs.len() as i64, &buffers, body.len()), body].concat()
}

/// A message of so many rows, up to its body.
fn batch_head(length: i64, buffers: &[Buffer], body_bytes: usize) -> Vec<u8> {
    let mut builder = FlatBufferBuilder::new();
    let nodes = Some(builder.create_vector(&[FieldNode::new(length, 0); 2]));
    let buffers = Some(builder.create_vector(buffers));
    let batch = RecordBatch::create(&mut builder, &RecordBatchArgs { length, nodes, buffers, ..Default::default() });
    message(builder, MessageHeader::RecordBatch, batch.as_union_value(), body_bytes)
}

fn message(
    mut builder: FlatBufferBuilder,
    header_type: MessageHeader,
    header: WIPOffset<UnionWIPOffset>,
    body_bytes: usize,
) -> Vec<u8> {
    let (version, header) = (MetadataVersion::V5, Some(header));
    let args = MessageArgs { version, header_type, header, bodyLength: body_bytes as i64, custom_metadata: None };
    let root = Message::create(&mut builder, &args);
    builder.finish(root, None);
    let metadata = builder.finished_data();
    let padded_bytes = metadata.len().next_multiple_of(8);
    let mut bytes = [&CONTINUATION, &(padded_bytes as u32).to_le_bytes(), metadata].concat();
    bytes.resize(8 + padded_bytes, 0);
    bytes.reserve_exact(body_bytes);
    bytes
}
