# 1851: what became of the leads on outputs and clients

| Fault or lead | Outcome |
| --- | --- |
| A kept answer gives a wrong change, or a wrong share of a link. | Fixed: bug 1030. |
| The earlier window's caveats, and a branch that has never counted, show only in the JSON. | Fixed: bugs 1031, 1060 and 1062. |
| A standing answer outlives an accepted loss. | Fixed: bugs 1032 and 1555. |
| Local days overlap, or leave an hour out. | Fixed: bug 1033. In a zone that is half an hour off, a day still ends that much early and says so: bug 1503. |
| A client stays with a coordinator that is cut off, stalled or unsure of its roster. | Fixed: bugs 1034 and 1850. |
| A header's `True`, a label in two cases and broken UTF-16 are misread. | Fixed: bug 1035. |
| A standing comparison stops a start. | Fixed: bug 966. |
| Tokens reach labels. | Fixed: bug 1036. |
| Refused lookups raise no alert, and a lookup of an unused counter exits with 2. | Fixed: bugs 1037 and 1063. |
| The console opens every key that starts like a path. | Fixed: bug 1050. |
| Its links and drawers lose their window. | Fixed: bug 1051. |
| Its chart does not renew. A hit ratio has a missing branch's old snapshot, and that branch sorts last. An answer is dated by its asking, and lacks "so far". | Fixed: bug 1052. |
| It answers for an end before the start. | Fixed: bug 1053. |
| A phone hides the sorted column, and each load logs a 404. | Fixed: bug 1054. |
| A rise takes 60 minutes from 15. | Fixed: bugs 1055 and 1201. Windows that cannot be made alike are refused. |
| A time before counting began passes for one with no traffic. | Fixed: bugs 1056 and 1200. |
| A saved view by rise makes branches log errors. | Fixed: bug 1059. |
| Unknown parameters get 200, a variable is split at commas, and some producers' names get 404. | Fixed: bug 1057. |
| Three keys look the same. | Fixed: bug 1058. |
| Quick readers of large answers get 503 at once. | Fixed: bug 1410. |
| A `Flush` returns nil for another's error, or never ends at a wrong address. | Fixed: bugs 1138 and 1139. |
| An old producer needs hours at a new disk, and a producer's name passes for a report. | Fixed: bugs 1137 and 1130. |
| The console with tokens, sign-in, a second coordinator, and branches that are full, behind or have a gap. | One fault, fixed: bug 1556. `TestToken`, `TestSigningInThroughARealProvider` and `TestEachCoordinatorNamesTheBranchesThatAreFullBehindOrHaveAGap` cover them. |
