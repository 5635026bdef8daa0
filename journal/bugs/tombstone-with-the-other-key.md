# A tombstone worked with only one of the manual's two keys

> Area: connectors and the chart. Status: fixed.

**Found by** an outside test of the connectors.

**How it showed.** In CSV with text ids, a key of JSON deleted an edge of odd names, and the real one stayed. In JSON, the key `12,40` was a bad record.

**Cause.** A key was read in the format of the values.

**Fix.** It is read as what it is. Its ends may be called `src` and `dst` whatever the flags say, and a key with more fields than an edge has is bad.

Two leads of the same test were true, and are mended too. A record with one of Debezium's decimals was rewritten through floats, which changed an id such as `1.50`. And an unwrapped row took a column named `op` for its op.

**Cost.** None.

**Test.** `a_tombstone_deletes_its_edge_whichever_way_its_key_is_written`, `text_ids_come_as_they_are_meant_in_each_format` and `fields_are_read_as_other_programs_write_them` in `crates/tools/connectors/src/inward/records/tests.rs`.
