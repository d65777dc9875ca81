# Bug 979: twins and clones that never met were both counted

**How it showed.** In `twins-at-two-coordinators`, each of two coordinators counted one twin. In `cloned-coordinator-not-stopped`, a lone coordinator and its clone both answered, and one missed a loss.

**Found by** models testing the known bugs and headquarters.

**Cause.** A coordinator looked for twins only among its own connections. A clone had the original's stamp until some change was made.

**Fix.** A reply from a process that the shared mark has since ended shows a twin, and keeps the branch out for 15 s. A lone coordinator on a copied file makes a stamp whose id follows from the last, so that only the unchanged original lacks it. It was random at first, and a model testing headquarters found that a second restore then needed `accept-roster`.

**Test.** `TestTwinsAtDifferentCoordinatorsAreNoticed` and `TestALoneCoordinatorAndItsCloneAreNotBothInForce`.

**Cost, and what is left.** Each reply looks through four epochs, which was not measured. Twins can both count until each has been polled twice. Two copies of one backup do not stop each other. A snapshot of a whole disk still passes for the original.
