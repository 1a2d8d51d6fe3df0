package protocol

import "keyferry.example/keyferry/internal/transport/rpc"

// ListLabels returns users' labels that have no tombstone, without their values. A recovery after a theft
// uses it to find the labels that the trusted head did not have.
var ListLabels = rpc.Method[Scan, Page]{Name: "list-labels", Bulk: true}

// ListErased is ListLabels for the labels whose last version is a mark of erasure. A recovery after a theft accounts for each.
var ListErased = rpc.Method[Scan, Page]{Name: "list-erased", Bulk: true}
