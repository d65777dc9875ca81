package wire

import (
	"encoding/binary"
	"math/bits"
)

// A CodeWriter writes numbers of up to MaxN in the code of pairs, each in an order that the reader must know too.
type CodeWriter struct{ w bitWriter }

// Bits appends the low n ≤ 56 bits of x.
func (c *CodeWriter) Bits(x uint64, n int) { c.w.write(x, n) }

// Code appends a number in some order, which is at most 50.
func (c *CodeWriter) Code(x uint64, order int) { c.w.code(x, order) }

// Bytes ends the writing.
func (c *CodeWriter) Bytes() []byte {
	c.w.write(0, 7)
	return c.w.out
}

// CodeBits returns the length of a number's code.
func CodeBits(x uint64, order int) int {
	q := x >> order
	if q < escape {
		return order + int(q) + 1
	}
	return order + escape + 2*bits.Len64(q-escape+1) - 1
}

// A CodeReader reads what a CodeWriter wrote. Past the end it reads zeros.
type CodeReader struct{ r bitReader }

// NewCodeReader starts on some data.
func NewCodeReader(data []byte) CodeReader { return CodeReader{bitReader{in: data}} }

// Bits reads n ≤ 56 bits.
func (c *CodeReader) Bits(n int) uint64 { return c.r.read(n) }

// Code reads a number in some order, which is at most 50.
func (c *CodeReader) Code(order int) uint64 { return c.r.code(order) }

// Unread returns how many whole bytes are left.
func (c *CodeReader) Unread() int { return len(c.r.in) - (c.r.at+7)/8 }

// Codes replaces each of some orders, which are at most 50, by the next number in that order.
func (c *CodeReader) Codes(orders []uint64) {
	in, at := c.r.in, uint(c.r.at)
	for i, order := range orders {
		if at/8+8 <= uint(len(in)) {
			word := binary.LittleEndian.Uint64(in[at/8:]) >> (at % 8)
			quotient := uint(quotients[word%(1<<tableBits)])
			if length := quotient%256 + uint(order); length <= 57 {
				orders[i], at = uint64(quotient>>8)<<(order%64)|word>>(quotient%64)&(1<<(order%64)-1), at+length
				continue
			}
		}
		c.r.at = int(at)
		orders[i] = c.r.code(int(order))
		at = uint(c.r.at)
	}
	c.r.at = int(at)
}

// Err returns ErrPairs if a code was malformed, or went past the end.
func (c *CodeReader) Err() error {
	if c.r.failed || c.r.at > 8*len(c.r.in) {
		return ErrPairs
	}
	return nil
}
