# E2061: viewers got the wrong language, or no captions

**Found by** testers (models). `captions=pt-BR` gave English, `zh-TW` got Simplified Chinese, `lit` stayed `lit`, a
television's `es` track lacked `es-MX`, some indexes lacked a language, and the chooser dropped a link's choices.

**Cause.** Tags were compared in five places, exactly or by their first subtag, with a table of 34 languages.

**Fix.** model/languages.py has the one rule: the same language, and then the same script, the same region, and RFC
4647's lookup. Its data is from `langcodes`. The page must choose with no connection, so it has the same rule on the
browser's `Intl.Locale`, and one table of cases tests both. A television cannot learn of a new track, so captions in a
language that its index lacked go into its empty tracks. The index waits for 2 s of pictures, and not for one.

**Rejected.** `langcodes.tag_distance` has data that browsers lack, and takes a Ukrainian reader to be near Russian.
A list of languages in the base layer would tell the index at once, but needs a new format.

**Cost.** Loading the library took 45 ms and 3.4 MB. A viewer server does that at the first tag that does not match as
it is, or as it starts if `--language` was given. The first index comes up to 2 s later, which the first playlist
waited for anyway.

**Tests.** tests/viewers/test_languages.py, and `test_e2061_*` in tests/hls/test_televisions.py and
tests/viewers/test_poster.py. A browser's own HLS player was tested only with stand-ins for its tracks.
