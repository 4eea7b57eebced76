# J2: statuses and types were misread

**Found by** an independent tester, a model (`planning/import-negated-status-means-up.py` and `planning/import-wireless-lan-is-cable.py`).

**How it showed.** `Hors service` was in service, `Active (no issues)` was not, and `Wireless LAN` was a cable. Statuses that were all unknown counted as in
service.

**Cause.** One known word decided, whatever stood beside it.

**Fix.** In maps/importing/words.py a status is in service only if all its words are known, so a negation in any language stops the import and is not passed
over. Common negations and prefixes are known too. Unknown statuses stop it unless every record has the same one, or the column is an address's `state`. `LAN`
and `Ethernet` mean a cable only with no radio word beside them.
A later tester found blanks among the ticks of an `installed` column counted as in service. They now mean no.

**Test.** The first four tests in tests/maps/test_words.py.

**Cost.** A status such as `Installed by Jo` now needs `--status`.
