package protocol

import "os"

var k1, k2, k3 = os.Getenv("K1") != "", os.Getenv("K2") != "", os.Getenv("K3") != ""
