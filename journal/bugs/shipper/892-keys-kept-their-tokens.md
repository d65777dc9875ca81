# Bug 892: keys kept their tokens

**How it showed.** `drop-param-before-contact`, `takeover-forgets-drop-param` and `no-drop-param-during-import` stored keys with a parameter that the fleet drops.

**Found by** a model testing logs.

**Cause.** A shipper that had no rules took that for a fleet with none. A takeover dropped the rules, and a reply during an import was not saved.

**Fix.** The rules are one value, `fleetRules`, saved from every reply. The branch says when it cannot know them yet, and no line with a query is cut until they are known.

**Test.** `ship.TestNoKeyKeepsAParameterThatTheFleetDrops`.

**Cost, and what is left.** At a new shop that is cut off, lines wait in the log and not in the outbox.
