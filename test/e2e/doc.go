// Package e2e tests whole fleets, on real sockets, disks and clocks. Run it with -tags e2e.
//
// Most tests start their nodes in this process with the rig of rig_test.go. Those that kill or
// pause a node start real processes with launchtest.
package e2e
