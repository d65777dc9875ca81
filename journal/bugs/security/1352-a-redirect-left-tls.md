# Bug 1352: a redirect sent the token in the clear

**How it showed.** A server at `https://` redirected to `http://` at the same host. The client followed, with its token.

**Found by** a model testing Treetop beside other programs, by reading.

**Cause.** `checkRedirect` looked only at the method, and net/http keeps `Authorization` for the same host.

**Fix.** The client refuses a redirect that leaves TLS, and names its target.

**Test.** `client.TestARedirectDoesNotLeaveTLS`.
