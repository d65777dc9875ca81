# 3703. The whole fleet on a new seed
