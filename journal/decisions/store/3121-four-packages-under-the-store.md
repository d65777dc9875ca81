# Four packages under the store

## The problem

`store` had over 17,000 lines in one package, and new formats were about to be built on it. Any file could reach any field.

## What moved

A program that knew the types moved the declarations, and exported only what the rest used.

| Package | Lines | What had to change first |
| --- | --- | --- |
| `rows` | 500 | Two helpers went to `offheap`. |
| `disk` | 1,260 | A dozen methods of the folder knew what its files mean. They are now functions of `store`. |
| `backup` | 330 | Writing, checking and unpacking the archive no longer take the store or its state. |
| `manifest` | 3,180 | Three methods took a `Batch`, and are now functions of `store`. |

`store` itself has 12,900 lines left. We had hoped to move 1,100 with `backup`, but verifying a folder recovers a `Store`, and salvage reads its files of keys.
The files of keys stayed too, since writing one needs a snapshot. `manifest` exports most of its fields, because the committer decides from them. Its tests are still the store's.

## What nearly went wrong

- Exporting a field puts it into the JSON. Two of the manifest's needed `json:"-"`. We compared the 642 stored paths of the state, an event, a note and a placement before and after, and they are the same.
- Exporting a method can hide another, or be hidden. `runFile.Close` would have called itself, and it compiles. After that the program looked for such pairs, and found six in the manifest.

## What stayed

- **The seven frames of small files.** One frame would be a new format for six of them, and each old reader would have to stay. So it adds code.
  `losses.go` has its own copy of `durable.Replace`, but two fault tests stall and fail its write through the temporary file, which `durable.Replace` would remove.
- **The refusal of shippers from before 0.1.0.** It does not help them to run. Without it their backlog would count in the wrong windows, in exact answers.

The seats of format 1 did help old coordinators to run, and are gone. An upgrade from before 0.1.0 now stops all coordinators first.
