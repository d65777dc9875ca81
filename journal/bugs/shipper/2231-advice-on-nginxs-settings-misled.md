# Bug 2231: Advice on nginx's settings misled

**How it showed.** A set-up's refusal named a readable file, and a program that was not installed. The doctor passed a closed folder that was a gap, and failed a log at a site with no subrequests.

**Found by** a model testing the set-up of spools.

**Cause.** The refusal named the included file. The doctor read as root, and went by `log_subrequest` alone.

**Fix.** The refusal names the file to open, and the package recommends `acl`. The doctor also looks with the keeper's rights, and judges logs only if something may make subrequests.

**Test.** `setup.TestASetUpRefusesSettingsThatCouldChangeUnseen` and `TestOnlySettingsWithSubrequestsKeepTheirValues`.

**Cost.** A closed folder that an include could match is still a gap, since the keeper cannot tell that it is empty.
