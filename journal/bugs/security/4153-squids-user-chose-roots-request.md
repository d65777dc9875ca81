# Bug 4153: Squid's user chose root's request

**Found by** a model testing the guards.

**How it showed.** By writing the spool's attribute, the user `proxy` had root send a GET with any port, path and query.

**Cause.** The noted address was joined to the manager's path as text, and root trusted it.

**Fix.** Any asker takes only a host and a port. Root takes only the address that it is given, or one from settings that root alone can change.

**Test.** `squid.TestSquidsUserChoosesNoRequestThroughTheSpoolsNote`.

**Cost.** Root does not reuse an address from an earlier `ask-squid` that Squid's settings lack. The keeper does.
