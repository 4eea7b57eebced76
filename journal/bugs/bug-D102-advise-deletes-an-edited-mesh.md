# D102: `advise` deleted a mesh file that the operator had edited

**Found by** a tester, a model, who edited `option-1.mesh.json` and ran `advise` again.

**Cause.** A file counted as earlier advice by its name alone.

**Fix.** `advise` lists what it wrote in `advice.sha256`, and stops if a file that it would remove is not on that list. It looks before its search and again after.
`plan`, `import`, `export` and `generate` write only under the name that they are given.

**Cost.** A folder of advice from before this fix has no list, so it must be moved or deleted once. Telling by the files' times was not taken, since a copy changes them.

**Test.** `test_d102_` in `tests/advice/`.
