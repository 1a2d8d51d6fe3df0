// How an iOS app uses the directory. Every call blocks, so make them off the main thread.
// This file follows the header that gobind generates, but has never been compiled.
import CryptoKit
import Foundation
import Keyferry

struct Misbehavior: Error {
    let message: String
}

final class Directory {
    private let client: KeyferryClient
    private let state: URL

    /// Pass the public.json from the app's bundle, and a file in a folder that is excluded from backups.
    init(bundle: Data, state: URL, tokens: KeyferryTokensProtocol) throws {
        var error: NSError?
        guard let client = KeyferryOpen(KeyferryNewOptions(bundle, state.path, tokens), &error) else { throw error! }
        self.client = client
        self.state = state
    }

    deinit {
        try? client.close()
    }

    /// Returns a user's key, or nil if the directory proves that there is none.
    func key(of user: String) throws -> Data? {
        let answer = try lookUp(user)
        if suspect(answer) { throw Misbehavior(message: "have the user check this key another way") }
        return answer.found ? answer.value ?? Data() : nil
    }

    /// Says that the user has checked a key in another way, after catchUp showed that a recovery may have revived it.
    func trust(_ key: Data?, of user: String) throws {
        let answer = try lookUp(user)
        if answer.value == key { try client.acknowledgeAnswer(answer) }
        try? FileManager.default.removeItem(at: oldNote(Data(user.utf8), key))
    }

    private func suspect(_ answer: KeyferryAnswer) -> Bool {
        answer.reverted || FileManager.default.fileExists(atPath: oldNote(answer.label!, answer.value).path)
    }

    /// Release 0.7.0 of this app distrusted a value by this file, which counts until the user has checked it. A new app needs none.
    private func oldNote(_ label: Data, _ value: Data?) -> URL {
        let digest = SHA256.hash(data: Data([UInt8(label.count)]) + label + (value ?? Data()))
        return state.appendingPathExtension("distrusted-" + digest.map { String(format: "%02x", $0) }.joined())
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
            let kept = suspect(previous) ? Data() : previous.value ?? Data() // a recovery may have revived a revoked key
            if kept.range(of: key) != nil { return }
            do {
                try client.acknowledgeAnswer(client.replace(nil, previous: previous, value: kept + key))
                try? FileManager.default.removeItem(at: oldNote(previous.label!, previous.value)) // the key alone may be that very value
                return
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
