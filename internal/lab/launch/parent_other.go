//go:build !linux

package launch

import "errors"

// The lab needs Linux. This file lets the rest of the program build elsewhere.

type parent struct{}

func newParent(func(<-chan struct{})) *parent { return nil }

func (*parent) spawn(string, []string, []string, string) (int, error) {
	return 0, errors.New("the lab needs Linux")
}

func (*parent) stop() {}

type disks struct{}

func newDisks() *disks { return nil }

func (*disks) intercept(<-chan struct{}) {}

func (*disks) hang(int) (func(), error) { return nil, errors.New("the lab needs Linux") }

func humble(int) {}

func ownCores() []int { return nil }

func confine(int, []int) error { return errors.New("the lab needs Linux") }
