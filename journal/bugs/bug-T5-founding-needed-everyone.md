# T5: one hung disk, or one half-cut controller, blocked a founding

**Found by** an independent tester, a model. With one disk frozen and another controller restarted, nothing was committed, and `/status` named nobody. One
controller of five that reached only one other did the same.

**Causes.** A founding needed the contents of everyone who answered. Only the lowest seat might found. And an etcd on a hung disk goes on naming its last
leader, which the others believed.

**Fix.** A founding needs a majority with a proof, and waits 0.4 s for the rest. The proof never rested on them: the model already let any majority found. Controllers
take turns a second apart, and a founder offers its cluster before it touches its disk. A claim to have a leader counts only if a majority could share it. All
writes are made off the controller's loop, and a disk that is silent for 3 s is named.

**Tests.** `test_two_controllers_found_the_store_though_the_third_answers_from_a_hung_disk`, and three in `tests/store/test_rules.py`.

On real processes the repair took 0.7 s with the frozen disk. With the half cut it took 0.2 to 0.3 s in six tries. In one more, beside two other clusters on the same
four busy cores, it took 14.2 s; no log was kept, and the cause is not known.

**Cost.** A controller that is over 0.4 s behind the others joins by admission, a little later.
