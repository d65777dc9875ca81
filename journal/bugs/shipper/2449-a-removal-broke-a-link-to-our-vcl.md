# Bug 2449: A removal broke a link to our VCL

**How it showed.** A site's VCL included `treetop.vcl` through a link in `/etc/varnish`. After the package's removal, Varnish did not start.

**Found by** a model testing the operator's tools.

**Cause.** The package looked only for the file's full path in the site's text.

**Fix.** It also leaves the file behind if a link there leads to it.

**Test.** `deploy.TestARemovalLeavesTheVCLThatVarnishLinksTo`.

**Cost.** A link that nothing includes keeps the file too.
