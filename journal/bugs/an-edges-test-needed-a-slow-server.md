# An edge's test passed only when a server was slow

`TestPhonesGoThroughEdgesIntoALogThatIsAddedLater` gave up after two minutes, once it ran with nothing beside it. It waits until the
edge replays a closing, which two different servers must first have given.

The edge sends a phone's closing to a server that it chooses by the hash of the phone's label, under the log's random key. The test has two
phones and two servers. In 6 runs of 12, a line added to the edge's log showed every closing go to one server. Such a run
passed only when that server happened to be slow, and the edge tried the other. A crowded machine had always seen to that.

The test now stops each server in turn, so both must answer.
