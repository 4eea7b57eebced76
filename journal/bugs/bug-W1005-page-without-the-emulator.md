# W1005: page without the emulator

Without the emulator, `/view` said that a relay which played was not running, `/links` made no codes, and `POST /source` gave 500.

**Cause.** The front port took a roof with no known address for a dead one, and made codes only for itself, which real viewers do not use.

**Fix.** Codes now lead straight to the roofs, an unknown address is called that, and a refused choice of source is a 400.

**Tests.** tests/web/test_plain_words.py.
