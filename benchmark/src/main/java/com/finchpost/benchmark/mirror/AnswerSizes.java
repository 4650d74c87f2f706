package com.finchpost.benchmark.mirror;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.CompressedBlock;
import com.finchpost.protocol.proof.Answer;
import com.finchpost.protocol.proof.BucketSection;
import com.finchpost.protocol.proof.Query;
import com.finchpost.protocol.proof.RangeResult;
import com.finchpost.protocol.tree.TreeId;
import com.github.luben.zstd.Zstd;
import java.io.ByteArrayOutputStream;
import java.util.List;

/** Compares the size of single-bucket answers with that of their values. Absences are skipped. Thread-safe. */
final class AnswerSizes {
    private long answerCount;
    private long wireBytes;
    private long valueBytes;
    private long compressedValueBytes;
    private long proofBytes;

    synchronized void addAnswer(Query query, byte[] body, List<RangeResult> results) throws VerificationException {
        ByteArrayOutputStream values = new ByteArrayOutputStream();
        results.forEach(result ->
                result.records().forEach(leaf -> values.writeBytes(leaf.value().array())));
        if (values.size() == 0) {
            return;
        }
        byte[] section = BucketSection.encode(
                Answer.decode(body)
                        .decodeProof(TreeId.DATA, query)
                        .getBucketProofs()
                        .getFirst(),
                query);
        int uncompressedLength =
                body.length - section.length + CompressedBlock.decode(section, query.getMaxAnswerBytes()).length;
        answerCount++;
        wireBytes += body.length;
        valueBytes += values.size();
        compressedValueBytes += Zstd.compress(values.toByteArray(), 3).length;
        proofBytes += uncompressedLength - values.size();
    }

    /** Returns the mean size of an answer minus that of its values. */
    synchronized double computeOverheadBytes() {
        return (double) (wireBytes - valueBytes) / answerCount;
    }

    /** Returns the answers' size over that of their values at zstd level 3 plus their uncompressed proofs and roots. */
    synchronized double computeRatioToZstd() {
        return (double) wireBytes / (compressedValueBytes + proofBytes);
    }
}
