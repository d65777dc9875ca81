# The retention belongs to the folder

A branch forgot by its `--retention` once a coordinator had the same. But `treetop join` copies the coordinator's, so one typo could pass for two parties (bug 490).
Two mechanisms guessed when that had happened: a file that the join left, and a wait of seven days after a restore. A folder that was simply moved slipped past both.

Now a folder with batches takes a shorter retention only with `--shorten-retention-to`, which no command writes. Until then it forgets by the one that it has, and says so in its log.

- A command on the stopped folder would be as safe, but needs a visit to each of 2,400 branches. A setting goes out with the new `--retention`, which each needs anyway.
- A plain switch would stay in the settings, and let the next typo through. This one names the value that it allows.
- Forgetting nothing at all meanwhile would fill a branch whose operator only wanted it to keep less.

A folder of an earlier format may have recorded no retention. It takes one that its batches bear out: when it took its last, it kept nothing much older.
A new folder obeys what it is given, since a typo and a wish are the same bytes.
