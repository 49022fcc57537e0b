// Indexes listings by the words of their titles, then finds the best match for each query.
const fs = require("fs");
const readline = require("readline");

const CANDIDATES_A_WORD = 10;

async function eachLine(path, use) {
  for await (const line of readline.createInterface({ input: fs.createReadStream(path) })) use(line);
}

async function main() {
  const index = new Map();
  await eachLine("listings.json", (line) => {
    const listing = JSON.parse(line);
    listing.words = new Set(listing.title.split(" "));
    for (const word of listing.words) {
      if (!index.has(word)) index.set(word, []);
      index.get(word).push(listing);
    }
  });

  const answers = [];
  await eachLine("queries.txt", (query) => {
    const postings = query.split(" ").filter((word) => index.has(word)).map((word) => [word, index.get(word)]);
    postings.sort((a, b) => a[1].length - b[1].length);
    const candidates = postings.slice(0, 3).flatMap(([, listings]) => listings.slice(-CANDIDATES_A_WORD));
    const scored = candidates.map((listing) => ({
      listing,
      score: postings.reduce((sum, [word, listings]) => sum + (listing.words.has(word) ? 1 / listings.length : 0), 0),
    }));
    const best = scored.sort((a, b) => b.score - a.score || a.listing.cents - b.listing.cents)[0]?.listing;
    answers.push(JSON.stringify([best?.title, best?.seller]));
  });
  console.log(answers.join("\n"));
}

main();
