//! Pairs as two columns of `uint64`, `left` and `right`.

use arrow_ipc::{
    Buffer, Field, FieldArgs, FieldNode, Int, IntArgs, Message, MessageArgs, MessageHeader, MetadataVersion,
    RecordBatch, RecordBatchArgs, Schema, SchemaArgs, Type,
};
use flatbuffers::{FlatBufferBuilder, UnionWIPOffset, WIPOffset};

use super::CONTINUATION;

pub(crate) const END_OF_STREAM: [u8; 8] = [0xff, 0xff, 0xff, 0xff, 0, 0, 0, 0];

/// The message that a stream starts with.
pub(crate) fn pairs_schema() -> Vec<u8> {
    let mut builder = FlatBufferBuilder::new();
    let fields = ["left", "right"].map(|name| {
        let name = Some(builder.create_string(name));
        let type_ = Some(Int::create(&mut builder, &IntArgs { bitWidth: 64, is_signed: false }).as_union_value());
        let children = Some(builder.create_vector::<WIPOffset<Field>>(&[]));
        Field::create(&mut builder, &FieldArgs { name, type_type: Type::Int, type_, children, ..Default::default() })
    });
    let fields = Some(builder.create_vector(&fields));
    let schema = Schema::create(&mut builder, &SchemaArgs { fields, ..Default::default() });
    message(builder, MessageHeader::Schema, schema.as_union_value(), &[])
}

/// The message for some pairs.
pub(crate) fn pairs_batch(lefts: &[u64], rights: &[u64]) -> Vec<u8> {
    let (length, column_bytes) = (lefts.len() as i64, size_of_val(lefts) as i64);
    let mut builder = FlatBufferBuilder::new();
    let nodes = Some(builder.create_vector(&[FieldNode::new(length, 0); 2]));
    // Each column has an empty bitmap of nulls, and then its values.
    let buffers = [0, column_bytes].map(|start| [Buffer::new(start, 0), Buffer::new(start, column_bytes)]);
    let buffers = Some(builder.create_vector(buffers.as_flattened()));
    let batch = RecordBatch::create(&mut builder, &RecordBatchArgs { length, nodes, buffers, ..Default::default() });
    message(builder, MessageHeader::RecordBatch, batch.as_union_value(), &[lefts, rights])
}

fn message(
    mut builder: FlatBufferBuilder,
    header_type: MessageHeader,
    header: WIPOffset<UnionWIPOffset>,
    columns: &[&[u64]],
) -> Vec<u8> {
    let body_bytes: usize = columns.iter().map(|&column| size_of_val(column)).sum();
    let (version, header) = (MetadataVersion::V5, Some(header));
    let args = MessageArgs { version, header_type, header, bodyLength: body_bytes as i64, custom_metadata: None };
    let root = Message::create(&mut builder, &args);
    builder.finish(root, None);
    let metadata = builder.finished_data();
    let padded_bytes = metadata.len().next_multiple_of(8);
    let mut bytes = [&CONTINUATION, &(padded_bytes as u32).to_le_bytes(), metadata].concat();
    bytes.resize(8 + padded_bytes, 0);
    bytes.reserve_exact(body_bytes);
    bytes.extend(columns.iter().copied().flatten().flat_map(|id| id.to_le_bytes()));
    bytes
}
