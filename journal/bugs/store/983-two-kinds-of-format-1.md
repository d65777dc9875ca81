# Bug 983: folders of the first release gave wrong windows

**How it showed.** In `format-1-windows-wrong`, an hour of 100,000 requests was exact with 88,889.

**Found by** a model testing the operator's tools.

**Cause.** The first release saved every sixth baseline as an increase. Later ones saved it whole, and kept the format's number.

**Fix.** A start tries both readings. Counters never fall, so one key that is idle or slows down rules one out. If both remain, windows at that baseline and those that build on it are refused. Asking only whether the file can be whole was not enough: in the case it can.

**Test.** `store.TestEverySixthBaselineOfFormat1IsReadAsItWasWritten`. The one key of `TestAFolderOfFormat1Opens` doubles each hour, which fits both readings, so that test now wants four of its hours refused.

**Cost, and what is left.** A folder that an earlier release has already converted keeps its wrong edges until they are retired.
