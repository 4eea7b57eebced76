# W442: a row with no reading overruled a measured loss, and nothing said so

**Found by** a tester, a model. `a,b,0.5` and `a,b,` gave a lossless link. The note spoke of differing readings, though there was one.

**Cause.** The blank row is taken for a second radio that loses nothing. The manual of 7de563e promises that, and the line had since been cut.

**Fix.** The manual has the rule again, and `import` names each link whose measured loss is overruled in this way. The tester's script demands the other rule, and so still fails.

**A wrong first fix** removed the rule and changed two cases of J3, which another model had agreed were wrong. That broke the released manual's promise, and J3's own script. The rule and both cases are back.

**Test.** `test_w442_...` in tests/maps/test_rows_and_numbers.py.
