package link

// These let a simulation of the fleet spend the bytes that this package would.
// Loss is the chance that a packet is lost, and again that chance if the one before it was.

// A packet's UDP payload has about PieceBytes beside its shard, and a bare acknowledgement has AckBytes.
const PieceBytes, AckBytes = shardOverhead - udpOverhead, packetOverhead - udpOverhead - 1

// DrawsAck reports whether the n-th packet of a message of some size, from 1, draws a
// bare acknowledgement. A short message is acknowledged by the reply or the next request.
func DrawsAck(size, n int) bool { return size > maxShard && n%2 == 1 }

// ChooseCode returns the size of a message's shards, and the parity of each block
// of them, on a link of that rate, and the chance that it needs repair even so.
// Stake is the seconds of the link that avoiding a repair is worth.
func ChooseCode(size int, loss, again, rate, stake float64) (shard, parity int, miss float64) {
	c, miss := chooseCode(size, odds{loss, again}, rate, stake)
	return c.shard, c.parity, miss
}

// Goodput returns about how many bytes of a large message cross a link of that rate each second.
func Goodput(rate, loss, again float64) float64 { return goodput(rate, odds{loss, again}) }
