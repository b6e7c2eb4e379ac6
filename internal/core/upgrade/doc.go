// Package upgrade decides which protocol version a validator announces.
//
// The ledger knows no gateways, so validators vouch for them. Each gateway tells its sources which version it supports, and a
// validator announces a version in its Ready notice only if it, two thirds of its followers and an off-site one support it. The ledger
// then activates the version from those notices alone.
package upgrade
