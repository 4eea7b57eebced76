# W121: a roof named "all" defeated "Restore all"

**Found by** a tester, a model, on real processes.

**Cause.** An id wins over the word. Records need that, since they hold resolved names.

**Fix.** In an action that restores (`restart`, `resume`, `undrain`) the word wins, unless it has `"by_id": true`, as the page's buttons for one roof do. Letting it win everywhere would have turned a kill of that roof into a kill of the city. Refusing such meshes would have shut out files that open today, so only `apply` refuses to add such an id.

**Test.** The one named W121 in tests/web/test_changed_mesh.py.
