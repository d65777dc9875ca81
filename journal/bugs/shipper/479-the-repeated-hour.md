# Bug 479: The hour that ends summer time looked like an edited log

**How it showed.** A log was rotated hourly, and a monitor asked at the same second of each minute. A shipper that had been down doubted the second file that began at 01:00, and did not read it.

**Found by** a tester of the clients and connectors, with the real shipper and made-up lines.

**Cause.** `isRewritten` compares times as they are spelt, without their zones.

**Fix.** A file is not doubted for that if the other is still there, and their zones put them up to two hours apart, and no closer than the other lasts.

**Test.** `ship.TestTheHourThatEndsSummerTimeIsNoEdit`.

**Cost.** A copy of so short a file counts again, if a person changes only its zone and leaves it beside the original. It is byte for byte what a monitor writes. A log with no zones has the same bytes in both hours, and a file is known by those, so this fix does nothing for it.

**Tests that are gone.** Commit `540b1430` took out `TestTheHourThatEndsSummerTimeIsNoEdit`.
