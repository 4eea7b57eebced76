# J2063: translations were refused as translation tools leave them

**Found by** a tester (a model), with `pt_BR.json`, `words-fr.json`, and a phrase left as `""`.

**Cause.** The whole name had to be a tag, and the file was decoded as the type that site files store, whose error
names no phrase.

**Fix.** Words before the tag are passed over, and the tag is put in its standard form. A phrase that is blank or null
is left out, so English stands in and 0.5.0 can still read the site file. Any other fault names its file and phrase.

**Test.** `test_j2063_*` in tests/viewers/test_poster.py.
