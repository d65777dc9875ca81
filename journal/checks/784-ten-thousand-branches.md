# 784. Ten thousand branches

## The costs

The simulation's default costs were several builds old. They are now shares of the 259 s that a real coordinator (`169161f5`) took for about 830,000 calls and 7M packets at full size.
We estimated its reads at 3.2M, and took the bytes and numbers of a read from a simulation. So the sum is measured, and its parts are not.
The simulation's own tests keep the old costs, under which their seeds were chosen.
