//! Converting a stream to UTF-8 in place of the server, which ends it at a byte that is no character.

use std::collections::BTreeMap;

use anyhow::Result;
use bytes::Bytes;
use tokio_postgres::Client;

/// Puts the codes beyond ASCII that the server can convert into a setting, in hex.
///
/// A database's encodings with several bytes are all of the EUC family: two bytes from 161 up, or a prefix and one or two such.
const LIST_CHARACTERS: &str = "
    DO $$ DECLARE code text; codes text[] := '{}'; own text := current_setting('server_encoding');
    BEGIN
        FOR code IN WITH high (byte) AS (SELECT to_hex(generate_series(161, 254)) WHERE own LIKE 'EUC%'),
                heads (head) AS (SELECT '' UNION SELECT '8f' WHERE own LIKE 'EUC_J%'
                    UNION SELECT '8e' || to_hex(generate_series(161, 167)) WHERE own = 'EUC_TW')
            SELECT to_hex(generate_series(128, 255)) UNION ALL SELECT '8e' || byte FROM high
            UNION ALL SELECT head || one.byte || two.byte FROM heads, high one, high two
        LOOP
            BEGIN
                PERFORM convert(decode(code, 'hex'), own, 'UTF8');
                codes := array_append(codes, code);
            EXCEPTION WHEN data_exception THEN
            END;
        END LOOP;
        PERFORM set_config('roundhouse.characters', array_to_string(codes, ' '), false);
    END $$";
const CHARACTER_BYTES_MAX: usize = 4;

/// The characters beyond ASCII of the database's encoding.
pub struct Alphabet(BTreeMap<Vec<u8>, String>);

impl Alphabet {
    /// The database's, unless the server would convert nothing.
    pub async fn of(sql: &Client) -> Result<Option<Self>> {
        let encoding: String = sql.query_one("SELECT current_setting('server_encoding')", &[]).await?.get(0);
        if ["UTF8", "SQL_ASCII"].contains(&&*encoding) {
            return Ok(None);
        }
        sql.batch_execute(LIST_CHARACTERS).await?;
        let query = "SELECT decode(code, 'hex'), convert_from(decode(code, 'hex'), $1::text::name) \
            FROM unnest(string_to_array(current_setting('roundhouse.characters'), ' ')) code";
        Ok(Some(Self(sql.query(query, &[&encoding]).await?.iter().map(|row| (row.get(0), row.get(1))).collect())))
    }

    /// A message of `pgoutput` with its names and values converted, unless it is cut short.
    pub fn convert(&self, message: Bytes) -> Option<Bytes> {
        let (mut rest, mut out) = (&message[..], Vec::with_capacity(message.len()));
        // How many bytes come before each name. In a table's description, the last goes for all further columns.
        let before_names: &[usize] = match message.first()? {
            b'R' => &[5, 1, 5, 10],
            b'Y' => &[5, 1],
            b'O' => &[9],
            b'I' | b'U' | b'D' => return self.convert_rows(rest),
            _ => return Some(message),
        };
        for &count in before_names.iter().chain(before_names.last().into_iter().cycle()) {
            out.extend(rest.split_off(..count.min(rest.len()))?);
            let Some(length) = rest.iter().position(|&byte| byte == 0) else { break };
            // The parser takes only UTF-8 for a name. This is ASCII's substitute character.
            out.extend(self.text(rest.split_off(..length)?, 0x1a));
        }
        Some(out.into())
    }

    fn convert_rows(&self, mut rest: &[u8]) -> Option<Bytes> {
        let mut out = rest.split_off(..5)?.to_vec();
        while let Some(head) = rest.split_off(..3) {
            out.extend(head);
            for _ in 0..u16::from_be_bytes([head[1], head[2]]) {
                out.push(*rest.split_off_first()?);
                if out.ends_with(b"t") {
                    let length = u32::from_be_bytes(rest.split_off(..4)?.try_into().ok()?);
                    // No UTF-8 has this byte, so an id with it is a bad one.
                    let text = self.text(rest.split_off(..length as usize)?, 0xff);
                    out.extend((text.len() as u32).to_be_bytes().into_iter().chain(text));
                }
            }
        }
        Some(out.into())
    }

    fn text(&self, mut stored: &[u8], substitute: u8) -> Vec<u8> {
        let mut text = Vec::with_capacity(stored.len());
        while let Some(&byte) = stored.first() {
            let mut lengths = (1..=CHARACTER_BYTES_MAX).take_while(|_| !byte.is_ascii());
            let found = lengths.find_map(|length| self.0.get_key_value(stored.get(..length)?));
            match found {
                Some((_, character)) => text.extend(character.bytes()),
                None => text.push(if byte.is_ascii() { byte } else { substitute }),
            }
            stored = &stored[found.map_or(1, |(code, _)| code.len())..];
        }
        text
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_names_and_values_are_converted() {
        let table = |name: &[u8]| {
            let column = [b"\x01", name, b"\0", &[0xdf; 8]].concat();
            [b"R\0\0\xdf\xdf\0", name, b"\0d\0\x02", &column, &column].concat()
        };
        let update = |value: &[u8]| {
            let row = [b"\0\x02nt\0\0\0", &[value.len() as u8][..], value].concat();
            [b"U\0\0\xdf\xdfO", &row[..], b"N", &row].concat()
        };
        let alphabet = Alphabet([(vec![0xdf], "ß".into())].into());
        for message in [table, update] {
            assert_eq!(alphabet.convert(message(b"\xdf").into()).unwrap(), message("ß".as_bytes()));
        }
    }
}
