// Package upgrade decides which protocol version a validator announces.
//
// The ledger knows no gateways, so validators vouch for them. Each gateway tells its sources which version it supports, and a
// validator announces a version in its Ready notice only if it, two thirds of its followers and an off-site one support it. The ledger
// then activates the version from those notices alone.
//
// A silent gateway counts against an announcement, but only a rollback withdraws one. A member that sees 90% of the stake announce a
// version that it does not support stops leading before the boundary.
package upgrade
