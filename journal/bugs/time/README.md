# Windows and time: bugs

| Bug | Subject |
| --- | --- |
| [142](142-ages-across-a-suspension.md) | Answers did not age while the host was suspended |
| [292](292-joining-again-copied-a-typo.md) | Joining again copied a mistyped retention |
| [356](356-an-old-midnight-moved-inwards.md) | An old local midnight was moved inwards |
| [1033](1033-local-days-overlapped-or-left-an-hour-out.md) | Local days overlapped or left an hour out |
