# 2401: Many more draws

Each test that draws fresh randomness was run far more often than CI runs it. The sweep of the planner found [bug 2400](../bugs/scheduling/2400-an-overrun-named-no-wait.md).
