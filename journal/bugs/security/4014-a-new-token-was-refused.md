# Bug 4014: a token was refused for up to a second after it was made

**Found by** a model following the guide.

**How it showed.** A batch that was sent just after `treetop token` got 401, which the Go client takes as final.

**Cause.** The file of tokens was read at most once a second.

**Fix.** A token that is not known has the file looked at, and read again if it has changed.

**Test.** `TestATokenWorksAsSoonAsItIsMade`.

**Cost.** One `stat` for each request with a wrong token.
