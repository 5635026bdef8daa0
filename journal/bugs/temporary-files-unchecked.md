# A byte that changed in a gateway's temporary file would have been saved as another edge

> Area: memory. Status: fixed.

**How it showed.** By reading, and then in a test. Large bodies wait in temporary files, and so do answers and pages of pairs for slow clients.

**Cause.** Unlike all other files, these were read back with no checksum.

**Fix.** A checksum for each 64 KiB of a body, and for each page, stays in memory. A damaged request gets 503 before any of it is applied, on every route. A damaged answer is cut off, which a client can tell.

**Cost.** One more pass over the bytes that go by way of a file.

**Test.** `a_body_comes_back_from_its_file_as_it_was_or_not_at_all` in `node/gateway/src/server/spool.rs`, and `a_page_that_has_changed_in_its_file_is_never_handed_on` in `node/gateway/src/read/backlog.rs`.
