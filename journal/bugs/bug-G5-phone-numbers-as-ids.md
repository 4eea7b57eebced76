# G5: phone numbers reached the mesh as ids

**Found by** an independent tester, a model (`planning/import-keeps-phone-numbers.py`).

**How it showed.** Seven usual ways of writing a number became relay ids, and so viewers' addresses.

**Cause.** One pattern listed four spellings.

**Fix.** maps/importing/contacts.py turns the question round. Nine or more grouped digits are a phone number unless they are an IP address, a MAC address, a
UUID, a date or a position. Shorter groups count in the usual local shapes, or after a plus or a word such as "tel". Ungrouped digits count if they could be
dialled, unless most other ids of that length could not, which marks them as serial numbers.

**Test.** tests/maps/test_contacts.py. Without the fix 22 of its 29 contacts get through.

**Left.** Ungrouped local numbers of eight digits or fewer cannot be told from node numbers, and stay.

**Cost.** An id such as `101-2034` is now replaced too. The import lists each, and links and `--gateway` still find it by its old name. The meshes of the three
real sample maps did not change.
