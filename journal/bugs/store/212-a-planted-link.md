# Bug 212: root's backup followed another user's link

**How it showed.** `treetop backup /tmp/leeds.tar`, run as root, made a new file wherever a link of that name led. Any user can leave one there, and visitors choose the keys that are in the file.

**Found by** a developer who was making or attacking the fixes in this area. Which one was not recorded.

**Cause.** The command follows links itself, in order to replace the file and not the link. That also passed by the kernel's guard on links in shared folders.

**Fix.** It follows a link only if that is the caller's own or root's, or if the file goes into a folder of the link's owner.
At first that held only for the last part of the path, so a link in place of a folder did the same harm. Now every part is checked. The folder is then opened once, and held against the checked path where `/proc` allows, so a swap meanwhile does not help.

**Test.** `cmd/treetop/backup_symlinks_test.go`, which can plant another user's link only as root.

**Cost.** With another user's link, name the file itself.
