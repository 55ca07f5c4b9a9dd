// Package systemtest has only tests. They follow a real Postgres through migrations and random loads, with all the packages
// under pg together.
package systemtest
