// One IndexedDB table with promises.

export function awaitRequest<T>(request: IDBRequest<T>): Promise<T> {
  return new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });
}

/** Opens a database that has a single table. */
export function openDatabase(name: string, tableName: string, options?: IDBObjectStoreParameters): Promise<IDBDatabase> {
  const opening = indexedDB.open(name, 1);
  opening.onupgradeneeded = () => opening.result.createObjectStore(tableName, options);
  return awaitRequest(opening);
}

/** Resolves with the result of operation once the transaction is on disk. */
export async function runTransaction<T>(database: IDBDatabase, operation: (table: IDBObjectStore) => Promise<T>): Promise<T> {
  const [tableName] = database.objectStoreNames;
  const transaction = database.transaction(tableName, "readwrite", { durability: "strict" });
  const committed = new Promise((resolve, reject) => {
    transaction.oncomplete = resolve;
    transaction.onabort = () => reject(transaction.error);
  });
  return (await Promise.all([operation(transaction.objectStore(tableName)), committed]))[0];
}
