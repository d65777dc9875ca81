# 3881. One shop away, as a new user sees it

One of the 24 shops of `treetop lab demo` was paused, which is 4% of them and 2% of the traffic. We read `top`, `traffic` and their CSV, and screenshots of the console's overview, ranking and report.

- Each ranking and sum leads with one line, such as "Top 6 of the 23 branches that answered; 1 is away, about 2% of traffic", and is marked incomplete. None looked exact.
- The ranking's CSV leaves `total` empty, has whole numbers under `counted`, and says so on the standard error. Those can be summed.
- **One fault.** The same sum was "Answered 42.56 MB" and "At least 42.55 MB", so the part looked larger than the whole. Beside a lower bound it is now rounded down too.

"Answered" and "among answered" are terse, and are understood only from the line above the table. We left them.
