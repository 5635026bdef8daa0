# An id in Latin-1 was taken for another text

> Area: the gateway and keys. Status: fixed.

**How it showed.** `edges?left=M%FCller` answered 200 with degree 0, though `Müller` had edges. In a path the same bytes got 400.

**Cause.** The parser of queries puts U+FFFD in place of bytes that are not UTF-8, and that is a valid name.

**Fix.** Such a `left`, `right` or `vertex` gets 400.

**Test.** `test_an_id_that_is_encoded_as_latin_1_names_no_other_vertex`.
