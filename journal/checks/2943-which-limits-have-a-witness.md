# 2943: which limits have a witness

A model read each case that the known issues said had no surviving witness, and looked for its twin test.

| Case | Result |
| --- | --- |
| nginx's old maps after the upgrade | It has a witness: [bug 2940](../bugs/shipper/2940-the-old-maps-had-no-watcher.md). |
| An outbox with no name | It has a witness: [bug 2941](../bugs/shipper/2941-an-outbox-that-nobody-named.md). |
| The fleet's clocks are put right while all coordinators are off | It has one if enough branches stayed up: [bug 2942](../bugs/time/2942-branches-that-stayed-up-saw-the-step.md). |
| An nginx without the module, while the keeper does not look | The twin was missing. It is `deploy.TestARunOfNginxThatNobodySawLeavesNoTrace`. |
| A Varnish that is started by hand | `deploy.TestARunOfVarnishThatNobodySawLeavesNoTrace` had it while the logger and the keeper are down. `TestARunOfVarnishInAnotherFolderLeavesNoTrace` adds the other form. |

The last two are twins only for a cache that keeps no other log, and for Varnish once its next run has erased its ring. Nothing compares a spool with such a log.

The tests of the three fixes were each seen to fail without them. No fleet of more than three branches was tried.
