package protocol

import "unsafe"

var X int

// Touch reads a byte of each cache line.
//
//go:norace
//go:noinline
func Touch(regions ...[]byte) (sum byte) {
	for _, r := range regions {
		for i := 0; i < len(r); i += 64 {
			sum += r[i]
		}
	}
	return sum
}

func BytesOf[T any](p *T) []byte { return unsafe.Slice((*byte)(unsafe.Pointer(p)), unsafe.Sizeof(*p)) }
func bytesOfAll[T any](s []T) []byte {
	var zero T
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(s))), min(len(s)+1, cap(s), 8)*int(unsafe.Sizeof(zero)))
}

func (c *Caller) Warm() {
	Touch(BytesOf(c.past)[:64], BytesOf(&c.past.received)[:64], bytesOfAll(c.path.flight), bytesOfAll(c.calls), bytesOfAll(c.queue), bytesOfAll(c.cargo), bytesOfAll(c.down.ends))
	var buf [12][]byte
	all := buf[:0]
	for _, m := range c.queue[:min(len(c.queue), 4)] {
		all = append(all, BytesOf(m))
	}
	for _, m := range c.calls[:min(len(c.calls), 4)] {
		all = append(all, BytesOf(m))
	}
	Touch(all...)
}
