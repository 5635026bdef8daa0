# A slow stream copied all prices in most jobs

> Area: the matching. Status: fixed.

**How it showed.** At 10,000 updates a second on 30M edges, the nodes wrote 300 MB a second to temporary files.

**The cause.** The auction keeps the prices that prove its bound when no further job may come. It took one job without updates for a sign of that, and a slow stream has many.

**The fix.** It waits for 16 such jobs, or for one after which it has nothing left to do. See [cheap-files.md](../cheap-files.md).
