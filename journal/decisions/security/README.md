# Security and rolling out

| | Subject | Superseded |
| --- | --- | --- |
| [35](035-floods.md) | Bounding what strangers cost, without locking honest peers out. | |
| [57](057-following-the-guide.md) | What following the operating guide word for word found. | |
| [126](126-packages.md) | Packages, and what running them under systemd found. | |
| [130](130-joining-and-renewing.md) | Joining and renewing: who signs, over which port, and why a renewal keeps its key. | |
| [131](131-one-way-to-revoke-a-coordinator.md) | Revoking a coordinator is rotating the authority. | |
| [132](132-signing-in-and-auditing.md) | Signing in without a session store, and what the audit log leaves out. | |
| [206](206-serving-the-last-release.md) | A test that holds each release to serving the branches of the one before. | |
| [370](370-a-socket-for-administrators.md) | Administrators of a node without tokens use a Unix socket, and nothing searches /proc. | |
| [4106](4106-doubt-deletes-personal-counts.md) | Doubt deletes personal counts |  |
