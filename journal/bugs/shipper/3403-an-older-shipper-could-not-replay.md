# Bug 3403: after going back, a shipper could not replay its outbox

**How it showed.** `TestAFleetGoesBackAndIsUpgradedAgain` stayed `behind`. No release had this.

**Cause.** A stored batch had the rows of other key spaces among its objects, under keys that older releases refuse.

**Fix.** Those rows, and the spaces that are partly counted, are in a field of the batch's head. An older release passes over it, and replays the objects. A log's batch is known by its objects alone, so the replay pays for the lost one.
