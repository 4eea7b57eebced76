# Z105: removed tests and changed judges that nobody else had checked

**Found by** a reviewer, a model. [The check](../checking-the-removed-tests.md) is now made, by name. It changed no test.

The three changes to the judges are sound. Two removals were kinder than the contract asks: the unit tests of four layer changes a minute, and few rows for an unhurried repair. They belong to Z103 and Z104.
