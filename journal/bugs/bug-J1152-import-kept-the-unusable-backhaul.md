# J1152: `import` kept the unusable one of two backhaul links

**Found by** a model as tester, before any release. Of a 1,000 Mbps dish that lost 60% and a clean fibre between the same sites, only the dish was kept, and nothing said so.

**Cause.** Links were ranked by stated capacity alone. The summary and the stand-ins each had their own idea of which backhaul gives a path.

**Fix.** A usable link wins, and then the one that delivers most. The choice is named. The summary and the stand-ins ask `model.score` what is usable.

**Tests.** Those named J1152 in `tests/maps`.
