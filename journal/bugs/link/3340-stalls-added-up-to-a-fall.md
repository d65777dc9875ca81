# Bug 3340: stalls that were far apart added up to a fall of the rate

**How it showed.** In one real rush of three (seed 385943), a healthy link held even short replies for 5 s, late in the rush. That run had no log of its link, so this cause is likely and not proved.

**Found by** a model testing the links. It logged every strike in a real rush of 900 stand-ins on a busy host. About 20 rates fell after the start, most from strikes that were spread over 5 to 50 s.

**Cause.** A stall in the middle of a transfer gives a strike, and the bunch that follows takes it back. At a message's end no bunch follows, and a message that passes cleanly took back only a tenth of a strike for each packet.
A fall then charges the account, halves the allowance, and its short test waits up to 7 s for room.

**Fix.** Strikes are forgotten when none has come for a second, a message passes with no queue, and the link has not been dropping packets. A policer's strikes therefore still add up.

**Test.** `protocol.TestStallsThatAreFarApartDoNotLowerARate`.

**What is left.** A host that is late for five acknowledgements in a row still lowers rates.
