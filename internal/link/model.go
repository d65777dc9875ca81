package link

// These let a simulation of the fleet spend the bytes that this package would.
// Loss is the chance that a packet is lost, and again that chance if the one before it was.

// ChooseCode returns the size of a message's shards, and the parity of each block
// of them, on a link of that rate, and the chance that it needs repair even so.
// Stake is the seconds of the link that avoiding a repair is worth.
func ChooseCode(size int, loss, again, rate, stake float64) (shard, parity int, miss float64) {
	c, miss := chooseCode(size, odds{loss, again}, rate, stake)
	return c.shard, c.parity, miss
}

// Goodput returns about how many bytes of a large message cross a link of that rate each second.
func Goodput(rate, loss, again float64) float64 { return goodput(rate, odds{loss, again}) }
