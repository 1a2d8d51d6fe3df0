package deploy

import _ "keyferry.example/keyferry/internal/testing/nameless" // the fixtures have made-up hosts
