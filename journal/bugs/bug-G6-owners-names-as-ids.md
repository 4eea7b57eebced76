# G6: owners' names became ids

**Found by** an independent tester, a model (`tools/import-guesses.py`).

**How it showed.** Under `Roof,Admin name,lat,lon` the relays were called after their owners.

**Cause.** The first build of 0.3.0 guesses headings, and `admin` and `host` were words that add nothing. Only dotted paths were checked for people.

**Fix.** A heading that ends in a name or an id, and has any word for a person, means nothing. `hostname` as one word is still a machine's, and `host_a` a
link's end.

**Test.** `test_a_persons_name_is_no_id` in tests/maps/test_words.py.

**Cost.** A column `Host name` of machines needs `--column`.
