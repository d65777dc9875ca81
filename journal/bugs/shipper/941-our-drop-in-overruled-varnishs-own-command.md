# Bug 941: our drop-in overruled Varnish's own command

**How it showed.** `systemctl edit varnish` had no effect, even after `spool remove` (`varnish-drop-in-wins`).

**Found by** a model testing Treetop against the programs that it relies on.

**Cause.** `treetop.conf` sorts after `override.conf`, and was never deleted.

**Fix.** It is `00-treetop.conf`, and a removal deletes it. Since a later command would lack our parameters, it also sets them after each start.

**Test.** `setup.TestASitesCommandOverrulesOursAndKeepsTheParameters`.

**Cost, and what is left.** Under such a command, the requests of the first moment are logged without them.
