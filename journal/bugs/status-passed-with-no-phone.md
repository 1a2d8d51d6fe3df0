# Status and lookup passed while no phone could connect

The manual checks a first deployment with `status` and `lookup`. Both called the nodes' own addresses, so they passed when nothing listened at a log's `urls`.

The commands that act as a phone now use the URLs and the authorities that an app does. `status` asks each URL for a head, which needs no token and so works for a viewer, and verifies it,
so a URL that leads to the wrong log fails too. One dead URL of several is named but is no outage, since phones go round it. `--direct` keeps the old way for a machine that reaches only the nodes.

`TestStatusOrLookupNoticesThatPhonesCannotConnect` covers it.
