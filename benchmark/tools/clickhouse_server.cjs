// Runs lists of queries in embedded ClickHouse for peers.py. Usage: node clickhouse_server.cjs DATA_DIRECTORY
// Each input line is {concurrency, settings, queries: [{sql, file}]}; each output line is {} or {error}.
const fs = require("node:fs/promises");
const readline = require("node:readline");
const { Session } = require("chdb");

/** @typedef {{sql: string, file?: string}} Query */

/** @type {Session[]} A session runs one query at a time. */
const sessions = [];

/** @param {Session} session @param {Query[]} queue @param {string} settings @returns {Promise<void>} */
async function drainQueue(session, queue, settings) {
  session.query(settings);
  for (let query = queue.shift(); query; query = queue.shift()) {
    const result = await session.queryAsync(query.sql, { format: query.file ? "Parquet" : "CSV" });
    if (query.file) {
      await fs.writeFile(query.file, result.bytes());
    }
  }
}

/** @returns {Promise<void>} */
async function serveRequests() {
  for await (const line of readline.createInterface({ input: process.stdin })) {
    const { concurrency, settings, queries } = JSON.parse(line);
    while (sessions.length < concurrency) {
      sessions.push(new Session(process.argv[2]));
    }
    const outcomes = await Promise.allSettled(
      sessions.slice(0, concurrency).map((session) => drainQueue(session, queries, settings)));
    const failure = outcomes.find((outcome) => outcome.status === "rejected");
    console.log(JSON.stringify(failure ? { error: String(failure.reason) } : {}));
  }
  sessions.forEach((session) => session.close());
}

serveRequests();
