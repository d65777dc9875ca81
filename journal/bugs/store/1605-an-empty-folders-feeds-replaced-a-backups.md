# Bug 1605: an empty folder's feeds replaced a backup's

**How it showed.** A new machine started with one of its two shippers, and then got its backup. It forgot the other, so a later window was exact without that one's lines (`dead-machine-forgets-shipper`).

**Found by** a model testing the operator's tools.

**Cause.** Of the note's list of feeds and the folder's, the later won, though it knew nothing of the earlier.

**Fix.** A text replaces only those that it was made from. The store keeps any other beside it, and the branch adds that list's missing names.

**Test.** `branch.TestANewMachinesFirstFeedsHideNoneOfItsBackups`.

**Cost.** Up to 350 bytes in the note for each text. A backup from over 32 changes of the list ago brings back the feeds that have been retired since.
