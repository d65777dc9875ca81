# Bug 212: root's backup followed another user's link

**How it showed.** `treetop backup /tmp/leeds.tar`, run as root, made a new file wherever a link of that name led. Any user can leave one there, and visitors choose the keys that are in the file.

**Cause.** The command follows links itself, in order to replace the file and not the link. That also passed by the kernel's guard on links in shared folders.

**Fix.** It follows a link to the file only if that is the caller's own, or root's.

**Test.** `TestABackupDoesNotFollowAnotherUsersLink`, which can plant the link only as root.

**Cost.** With another user's link, name the file itself.
