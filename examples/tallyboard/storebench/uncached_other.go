//go:build !linux

package main

import "log"

func evict() { log.Fatal("this step needs Linux") }
