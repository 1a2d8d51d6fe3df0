# A respite refused monitoring that a peer had admitted

The check for a respite was inside `Ticket.Hold`, which every request calls for its memory. So a server in a respite also refused a lone question that a peer had passed on, and a batch that it had itself let in just before.
The phone then repeated work that was partly done.

The gateway now calls `CheckRespite` once, for a phone's new request. `TestNewMonitoringWaitsOutABurstButNotAFloodThatGoesOn` holds a ticket of monitoring throughout its burst.
