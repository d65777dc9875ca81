# Bug 214: a provider over plain HTTP, and a token that never expired

**How it showed.** A coordinator followed its sign-in provider to a plain HTTP address off loopback, where someone on the network could have given it their own keys. And a token whose expiry was set to the year 1 worked for ever.

**Found by** a developer who was making or attacking the fixes in this area. Which one was not recorded.

**Cause.** Only `--oidc-issuer` itself was checked, and not its redirections or the addresses that it names. The zero time stood for no expiry.

**Fix.** Every request to the provider is held to the same rule. A line with that expiry does not parse, and so gives no right.

**Test.** `TestAProviderCannotSendTheNodeToPlainHTTP` and `TestATokenThatExpiredAtTheZeroTimeDoesNotLastForEver`.

**Cost.** A provider that names such an address must be mended before people can sign in.
