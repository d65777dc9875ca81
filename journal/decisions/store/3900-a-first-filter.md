# 3900. A first filter

In the slowest 1% of the whole fleet's questions (seed 346482), most of the wait was one branch's computing on the slowest host. Many were first filters and depths.
The benchmarks' keys were hexadecimal, so `BenchmarkAnalysts` now asks the analysts' questions of a branch with that fleet's 5M keys, in 43 files.

## The roofline

Key files are front-coded and not compressed further. A pass has about 300 MB to read, in 80,000 blocks.

| By the profiles | ms |
| --- | --- |
| copying the blocks from the kernel | 30 |
| their checksums | 20 |
| finding where each key lies | 10 to 15 |
| searching for texts | 80 to 160 |
| for a depth, noting each slot's directory: 5M scattered writes | 40 to 50 |
| scanning the rows, if most keys are kept | 30 to 45 |

So a filter that reads every block cannot take under about 60 ms, or 100 if it keeps most keys. A depth that does cannot take under about 130. Only the search was far from its floor.

## Changes

1. **Looking around rare bytes.** A text is sought only where one of its bytes is, by `bytes.IndexByte`. That also finds a text that straddles what a key shares, without writing keys out.
   The sifter learns which byte is rarest as it goes. A block in which they are too common is sampled, as before.
2. **A block that lacks a byte of a text to contain is left at once.** The other texts used to be sought in it.
3. **A step of 4,096 keys whose shared start has an excluded text is not read.** The same rule already served groups, and now serves any readers that share a pass.
   Reading each step's first and last keys costs other filters about 2%.

The figures are milliseconds of the processor's time on one thread. The machine was crowded, and **single medians varied by 15%**. For each change by itself, the variants took turns in one process, and a figure is the mean of three medians of 7.
The last two columns are the two builds side by side, each the mean of two medians of 15.

| | None | 1 | 1 and 2 | 1 and 3 | Before | **Now** |
| --- | --- | --- | --- | --- | --- | --- |
| exclude `/api/` and `/static/` | 186 | 202 | 196 | 169 | 174 | **150** |
| the same, and contain `no such text` | 180 | 178 | 101 | 145 | 161 | **63** |
| contain `gift` and `kids`, two suffixes | 243 | 181 | 173 | 183 | 206 | **173** |
| contain `sale` | 213 | 181 | 163 | 181 | 206 | **172** |
| contain `ic` | 285 | 168 | 178 | 179 | 281 | **192** |
| depth 2, exclude `images` | 282 | 235 | 217 | 246 | 248 | **221** |
| three suffixes | 147 | 145 | 143 | 149 | 139 | 149 |
| depth 3 | 152 | 152 | 153 | 148 | 133 | 144 |
| depth 4 | 199 | 212 | 206 | 209 | 191 | 199 |

The last three rows use none of the changes. One run of `BenchmarkFirstReads`, whose texts are mostly sampled, moved both ways within the noise. Nothing more is kept in memory. **The fleet was not run again.**

## What lost

- **Comparing suffixes where they lie**, without writing the key out: 137 ms against 143.
- **Leaving out the third byte of a slot's directory** while a tree is small: depth 3 went from 152 to 132 ms in turns, but from 142 to 143 and from 139 to 131 side by side, and depth 4 gained 7%. That is under a tenth, for three more branches in the code.
- **Testing the byte before the rare one first:** within the noise.

## Left

**First depths and suffixes are no quicker.** With 43 files, a group of depth 3 seldom fills a step. Searching for a group's end costs several reads, and we reckon that it would pay only beyond the 64 blocks of a step. It was not built.
Fewer files, or a stored index of directories, would help. Neither is a local change.
