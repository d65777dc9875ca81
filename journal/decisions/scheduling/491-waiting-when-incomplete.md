# How long an incomplete answer waits
