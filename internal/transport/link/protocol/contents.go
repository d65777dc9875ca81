package protocol

// Contents says how many of a packet's bytes are those of a message, its parity or a copy
// of it, and whether the packet is only padding. The simulation accounts for a link's bytes with it.
func (p Packet) Contents() (message int, padded bool) {
	switch f := p.frame().(type) {
	case piece:
		return len(f.data), false
	case bundle:
		for _, p := range f {
			message += len(p.data)
		}
		return message, false
	case padding:
		return 0, true
	}
	return 0, false
}
