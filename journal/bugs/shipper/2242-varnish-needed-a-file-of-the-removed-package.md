# Bug 2242: Varnish needed a file of the removed package

**How it showed.** A site included the packaged `treetop.vcl`, and Varnish did not start after `dpkg -r treetop` (`varnish-vcl-outlives-package`).

**Found by** a model testing the connectors.

**Cause.** The file went with the package.

**Fix.** If a file in `/etc/varnish` names it, the removal puts it back and says so. A copy under another name would not have helped the sites that use this one.

**Test.** `deploy.TestARemovalLeavesTheVCLThatVarnishIncludes`.

**Cost, and what is left.** That file outlasts a purge. VCL outside `/etc/varnish` is not searched.
