# J16: remarks in a cell of neighbours were misread

**Found by** an independent tester, a model, who tried the fix of J15 with `import`.

- `n1 (wifi); n3 (wifi)` in every row left the column unread, and links were made up by distance.
- `Elm Wifi` was dropped, with a note, if some other cell was a plain id. That came from the fix of J14.
- `Oak Park`, which the file lacks, was linked to `Oak`, and to `Park` if that was an id too.

**Cause.** The importer guessed which words of an entry were a name, and words alone cannot tell a name from an id with a remark. The rules of J14 and J15 each mended one spelling and broke another.

**Fix.** It no longer guesses. An entry is an id, with perhaps a remark in brackets, and an id among other words stops the import with its line and the remedy.
The remark counts as the link's description, so `n1 (fiber)` makes no radio link. Sites are not linked by distance while an unread column of neighbours holds ids in another form, such as `n1/n3`.

**Tests.** tests/maps/test_neighbour_cells.py, of which most failed without the fix. It replaces the tests of J14 and J15.

**Cost.** `via n1`, `n1 and n3` and `Oak Elm Gone` were read, and are now refused, as is `Oak Park; Mill` if the file has `Oak` and lacks `Oak Park`.
Where `Oak` and `Park` are both ids, no id has a space and no cell has a separator, `Oak Park` is still a list of two. It is then the same text as such a list, and the manual says so.
