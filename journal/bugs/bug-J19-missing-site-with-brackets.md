# J19 (open): a neighbour with brackets that no file has is taken for its namesake

**Found by** a developer, a model, by comparing imports before and after the fix of J16, from which it came. `Elm; Library (annex)` is linked to `Library`, where it was dropped.

**Cause.** Unless some id begins with `Library (`, nothing in the file tells it from `Library (wifi)`.

**Not fixed.** Refusing every remark would refuse the far commoner file. The import prints each remark under what it assumed.

**Test.** An expected failure in tests/maps/test_neighbour_cells.py.
