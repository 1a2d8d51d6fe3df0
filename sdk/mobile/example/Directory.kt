// How an Android app uses the directory. Every call blocks, so make them on Dispatchers.IO or in a Worker.
package example

import keyferry.Call
import keyferry.Change
import keyferry.Keyferry
import keyferry.Options
import keyferry.Tokens
import java.io.Closeable
import java.io.File

/** Pass the public.json from the app's assets, and a file in Context.noBackupFilesDir. */
class Directory(bundle: ByteArray, state: File, tokens: Tokens) : Closeable {
    val client = Keyferry.open(Options(bundle, state.path, tokens))

    /** Returns a user's key, or null if the directory proves that there is none. */
    fun keyOf(user: String): ByteArray? {
        val answer = client.lookup(null, user.toByteArray())
        return if (answer.found) answer.value ?: ByteArray(0) else null
    }

    /** Adds a key to the user's list, keeping whatever their other devices add meanwhile. It can be run again. */
    fun addKey(user: String, key: ByteArray) {
        var previous = client.own(null, user.toByteArray())
        while (key.toList() !in previous.value?.toList().orEmpty().chunked(key.size)) {
            try {
                client.replace(null, previous, (previous.value ?: ByteArray(0)) + key)
                return
            } catch (thrown: Exception) {
                val failure = Keyferry.explain(thrown)
                if (failure.kind != Keyferry.KindConflict) throw thrown
                if (failure.maybeSaved) return // another device may have removed the key since
                previous = failure.winner
            }
        }
    }

    /** The body of a periodic Worker, whose onStopped cancels the call. It returns false for Result.retry(). */
    fun catchUp(call: Call, show: (Change) -> Unit): Boolean {
        val report = client.monitorWithin(call, 20_000, 1_000_000, null) // 20 s, or 1 MB
        for (i in 0 until report.changeCount()) show(report.changeAt(i))
        client.acknowledge(report)
        val failure = report.failure() ?: return true
        if (failure.kind == Keyferry.KindMisbehavior) throw SecurityException(failure.message)
        return false
    }

    override fun close() = client.close()
}
