# Bug 2765: three assumptions about other software were wrong

**Found by** a model checking them against the programs and their manuals.

| Subject | Fault | Fix | Test |
| --- | --- | --- | --- |
| OpenID Connect | A group that is named by an address could not be allowed. | `group:NAME` in `--oidc-allow`. | `httpapi.TestWhoMaySignIn` |
| Prometheus | Its linter refused the gauge `treetop_standing_answered_total`. | The metric has no type. A new name would have broken dashboards for no gain. | `e2e.TestPrometheusScrapesStandingQuestions` lints every page. |
| UDP | A port was shared after its first bind, which Linux does not promise. | If a later bind fails, the coordinator goes on with the sockets that it has. | None: no kernel that we have refuses it. |
