export class NaloraError extends Error {
    code;
    name = "NaloraError";
    constructor(code, message) {
        super(message);
        this.code = code;
    }
}
