# J9: a site's name made a cable

Found by an independent tester, a model, by comparing imports with 0.2.0's.

With only a table of links, "Elm to Cable Street" was a cable. Only sites' aliases were taken out of a link's name, and sites
known only from links have none. Now their ids are taken out too, at no cost.

The tests are in `tests/maps/test_weak_evidence.py`, and name the id.
