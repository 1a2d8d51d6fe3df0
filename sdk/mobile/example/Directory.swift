// How an iOS app uses the directory. Every call blocks, so make them off the main thread.
// This file follows the header that gobind generates, but has never been compiled.
import Foundation
import Keyferry

struct Misbehavior: Error {
    let message: String
}

final class Directory {
    private let client: KeyferryClient

    /// Pass the public.json from the app's bundle, and a file in a folder that is excluded from backups.
    init(bundle: Data, state: URL, tokens: KeyferryTokensProtocol) throws {
        var error: NSError?
        guard let client = KeyferryOpen(KeyferryNewOptions(bundle, state.path, tokens), &error) else { throw error! }
        self.client = client
    }

    deinit {
        try? client.close()
    }

    /// Returns a user's key, or nil if the directory proves that there is none.
    func key(of user: String) throws -> Data? {
        let answer = try lookUp(user)
        if answer.reverted { throw Misbehavior(message: "have the user check this key another way") }
        return answer.found ? answer.value ?? Data() : nil
    }

    /// Says that the user has checked a key in another way, after catchUp showed that a recovery may have revived it.
    func trust(_ key: Data?, of user: String) throws {
        let answer = try lookUp(user)
        if answer.value == key { try client.acknowledgeAnswer(answer) }
    }

    private func lookUp(_ user: String) throws -> KeyferryAnswer {
        do {
            return try client.lookup(nil, label: Data(user.utf8))
        } catch {
            guard let flagged = KeyferryExplain(error)?.answer else { throw error } // which has reverted set
            return flagged
        }
    }

    /// Adds a key to the user's list, keeping whatever their other devices add meanwhile. After a failure or a crash the key may
    /// have been saved and then revoked, so call it again only if the user asks. examples/messenger shows how to find out.
    func add(key: Data, for user: String) throws {
        var previous = try client.own(nil, label: Data(user.utf8))
        for tries in 1...10 { // a thief with the user's token could win every race
            let kept = previous.reverted ? Data() : previous.value ?? Data() // a recovery may have revived a revoked key
            if kept.range(of: key) != nil { return }
            do {
                return try client.acknowledgeAnswer(client.replace(nil, previous: previous, value: kept + key))
            } catch {
                guard let failure = KeyferryExplain(error), failure.kind == KeyferryKindConflict, !failure.maybeSaved, tries < 10,
                      let winner = failure.winner else { throw error }
                previous = winner
            }
        }
    }

    /// The body of a BGAppRefreshTask, whose expirationHandler cancels the call. It returns false if work is left.
    func catchUp(_ call: KeyferryCall, show: (KeyferryChange) -> Void) throws -> Bool {
        let report = client.monitor(within: call, timeMs: 20_000, bytes: 1_000_000, progress: nil)!
        for i in 0..<report.changeCount() {
            show(report.change(at: i)!)
        }
        try client.acknowledge(report)
        guard let failure = report.failure() else { return true }
        if failure.kind == KeyferryKindMisbehavior { throw Misbehavior(message: failure.message) }
        return false
    }
}
