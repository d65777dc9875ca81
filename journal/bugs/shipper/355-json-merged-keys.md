# A JSON log gave different objects one key

**How it showed.** With nginx's `escape=json`, `/caf\xe9` and `/caf\xe8` both counted as `/caf%EF%BF%BD`, and a request for `/\x41` counted as `/A`.

**Found by** comparing the JSON log and the combined log of one nginx.

**The cause.** `json.Unmarshal` replaces bytes that are not UTF-8. The parser then decoded backslashes a second time.

**The fix.** Such bytes are percent-encoded first, and a backslash in JSON is only a backslash. `Rules.Attentive` keeps earlier batches as they were.

**Test.** `TestKeysOfOddLines`.

**The cost.** Those objects have new keys from the upgrade on.
