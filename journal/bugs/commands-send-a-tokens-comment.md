# The commands sent a token file's comment as part of the token

> Area: backups, the commands and Python. Status: fixed.

- **Found by** a tester of the clients.
- **How it showed:** `--token-file` with `TOKEN # since May` got 401, though gateways take that file.
- **Cause:** The commands read the file in a way of their own.
- **Fix:** They use the gateways' reader. It costs nothing.
- **Test:** `test_a_token_file_may_have_comments_for_the_commands_too`
