# J2: planned, VPN, dead and cabled links were kept

**Found by** earlier outside checks with real maps, made by models.

**How it showed.** A line in a folder "Planned wireless links", or named "VPN tunnel", became a radio link. So did a link with `is_alive` false, and
Terragraph's cables.

**Cause.** A radio word in a folder's name silenced its other words, and names and descriptions were not read.

**Fix.** The first build of 0.3.0 mended the two fields. Service and carrier are now judged apart, by the same words, in folders, links' names, descriptions,
notes and titles. The names of a link's sites are taken out first, so Cable Street is no cable. A site's description counts only in a clause that says nothing
else.

**Test.** tests/maps/test_words.py, and `test_each_map_gives_its_links_and_gateways` in test_records_and_fields.py.

**Cost.** A link described as "replaces the VPN" is dropped. It is listed, and `--column ignore=` keeps it.
