// Counts skewed random words in a Map, which keeps V8's JIT compiler and parallel collector busy.
let state = 1;
const random = () => (state = (Math.imul(state, 1664525) + 1013904223) >>> 0) / 2 ** 32;
const hash = require("crypto").createHash("sha256");
for (let round = 0; round < 3; round++) {
  const counts = new Map();
  for (let i = 0; i < 150_000; i++) {
    const word = Math.floor(random() ** 3 * 1e6).toString(36);
    counts.set(word, (counts.get(word) ?? 0) + 1);
  }
  hash.update(JSON.stringify([...counts].sort((a, b) => b[1] - a[1])));
}
console.log(hash.digest("hex"));
