# W1017: metrics name the wrong link

After a removal `/metrics` named a link by positions that counted the removed roof.

**Cause.** The run keeps removed roofs' positions, and `GET /mesh` does not.

**Fix.** The label uses the mesh in force. In the same search: `believed` in `/status`, the page's search box and interferers, and the report's heading counted removed roofs, and a failure's lost layers were kept by positions that an `apply` moves.

**Tests.** tests/web/test_plain_words.py.
