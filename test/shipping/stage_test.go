//go:build e2e

// These nodes are held to real deadlines, so `make test` leaves them the cores.
//test:fleet

package shipping
