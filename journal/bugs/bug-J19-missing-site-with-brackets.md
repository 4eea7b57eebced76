# J19: a neighbour with brackets that no file has was taken for its namesake

**Found by** a developer, a model, by comparing imports before and after the fix of J16, from which it came. `Elm; Library (annex)` was linked to `Library`.

**Cause.** Any brackets were a remark, unless some id began with `Library (`.

**Fix.** The burden is turned round, since a link that is made up is worse than one that is dropped aloud. Brackets are a remark only on evidence: they have a
word for a link's equipment or state, or a measure; the same words follow another site too; or the other site lists the link in turn. Otherwise they are part of
the id, and the link is dropped as one to an unknown site. Both outcomes are printed, and `--radio annex` makes a remark of the word.

**Weighed.** Refusing every remark would refuse the far commoner file. A list of words for buildings (annex, wing, north) fails towards a made-up link.

**Cost.** A lone remark in unusual words drops its link, with a note. `Oak (annex); Elm (annex)` still reads as two remarks, and says so.

**Tests.** Those that name J19 in tests/maps/test_neighbour_cells.py.

## The second fix

`Oak (behind the school)` still lost its link. There is more evidence than the first fix used: sites are told apart by labels, and remarks are often prose.
So brackets with an English article, verb or word such as `behind` or `only` now hold a remark, unless some site of the file has brackets in its name. `test_j19_a_lone_…` was the expected failure.

**What no rule can settle.** A lone label, such as `Oak (leafy)`, has just the form of `Oak (annex)`, which must not be linked to `Oak`. The import names the link that it drops, and the option that keeps it.
