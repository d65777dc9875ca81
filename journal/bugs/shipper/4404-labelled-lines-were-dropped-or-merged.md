# Bug 4404: labelled lines were dropped, or merged under a machine's name

**Found by** models testing inputs and collectors.

**How it showed.** A JSON log's 400s with no URL, and Traefik's lines with no status, were in no count and no gap. With the machine's own name under `host`, two sites merged in an exact answer.

**Cause.** Any error with no URL was taken for a message. Any record with a `msg` and a path was taken for a wrapper, though the message was empty. Any domain under `host` was believed.

**Fix.** Such an error counts under `(no URL)`, as in other formats. A record with a method or a size of its own wraps only a message that could be a line. Lines wait for `--fields` if most have this machine's name under `host`.

**Test.** `TestALabelledLineOfARequestIsNeverDropped`, `TestThisMachinesNameIsNotTakenForTheHost`.

**Cost.** A site that has its machine's name needs `--fields host=host`. Another machine's name is still believed.
