# Bug 485: A visitor's long header made Squid's counters partly counted

**How it showed.** With `log_mime_hdrs`, one request had a header of 9,000 bytes that began like a record. All requests were counted, but answers said "partly counted".

**Found by** the tester of the fix of [bug 471](471-a-torn-squid-record.md), with a real Squid. No build that was landed had it.

**Cause.** The search for a second record left out only headers that end with their bracket. Squid cuts them after 8,191 bytes, and keeps the newline.

**Fix.** The search also leaves out headers of just that length.

**Test.** `accesslog.TestARecordForgedInCutHeadersRaisesNoAlarm`.

**Cost.** A record that a full disk tears within its headers is not admitted, if the next brings them to just that length.
