# A cost that rounds to 0 was refused if it had very many places

> Area: the gateway and keys. Status: fixed. Summary: A number with over 38 places was taken for no number

**Who found it.** An outside test of the matching in release 0.4.0.

**How it showed.** `4.930380657631324e-32`, the square of a float's rounding error, got 400 for the whole request.

**Cause.** `Decimal::parse` gave up beyond 38 places. Floats of Arrow and JSON go through it too.

**Fix.** Further places only say whether anything follows, as further digits do. It costs nothing.

**Test.** `a_number_with_any_number_of_places_is_rounded`.
