# Bounding a missing branch by pieces of its history

## The problem

A branch that was away left every answer with a window or a depth without upper bounds.
