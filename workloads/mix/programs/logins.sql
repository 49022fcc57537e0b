-- SQLite: loads a database into memory, indexes its accounts, and looks up every login.
.restore shop.db
PRAGMA threads = 4;
PRAGMA temp_store = MEMORY;
CREATE INDEX accounts_by_email ON accounts (email);
SELECT logins.rowid / 10000, count(*), sum(balance), sum(length(notes)), max(address)
FROM logins CROSS JOIN accounts USING (email) GROUP BY 1;
