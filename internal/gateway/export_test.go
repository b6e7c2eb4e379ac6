package gateway

// RunWithCatchUpLimit lets a test provoke a snapshot sync on a short chain.
var RunWithCatchUpLimit = runGateway
