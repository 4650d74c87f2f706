package com.finchpost.client.time;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.client.time.TimeState.RootTime;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.time.AcceptedProofs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Replays test-vectors/time-states.json, as the TypeScript client does. */
class TimeStateTest {
    record Vector(String name, List<Step> steps) {}

    record Step(
            String event,
            long wall,
            long monotonic,
            @Nullable Long keyEpoch,
            @Nullable Long timestamp,
            @Nullable String node,
            @Nullable Boolean isRenewed,
            @Nullable String missing,
            @Nullable String minSource,
            @Nullable Long date,
            @Nullable List<Long> operatorDates,
            @Nullable String expected,
            @Nullable Long upperBound) {
        RootTime getRoot() {
            return new RootTime(keyEpoch, timestamp);
        }

        TimeSample getProof() {
            return new TimeSample(keyEpoch, timestamp, getReading());
        }

        ClockReading getReading() {
            return new ClockReading(wall, monotonic, null);
        }
    }

    private TimeState state = TimeState.INITIAL;

    static Stream<Named<Vector>> listVectors() throws IOException {
        byte[] json = Files.readAllBytes(Path.of("../test-vectors/time-states.json"));
        return Arrays.stream(Json.decode(json, Vector[].class)).map(vector -> Named.of(vector.name(), vector));
    }

    @ParameterizedTest
    @MethodSource("listVectors")
    void stepsHaveTheExpectedOutcomes(Vector vector) {
        for (Step step : vector.steps()) {
            state = state.advanceTo(step.getReading());
            if (step.expected() == null) {
                state = applyEvent(step, step.getReading());
            } else {
                assertThat(evaluateQuery(step, step.getReading()))
                        .as("%s", step)
                        .isEqualTo(step.expected());
            }
        }
    }

    @Test
    void backdatingAgesAProofAndNeverLowersTheBound() {
        var now = new ClockReading(1_000_000, 0, 0L);
        state = state.recordDelegatedProof(new TimeSample(1, 1_000_000, now)).backdateProofs(271_000);

        assertThat(state.isRenewalDue(AcceptedProofs.ORIGIN_OR_DELEGATED, now)).isTrue();
        assertThat(state.estimateNowMillis(now)).isEqualTo(1_000_027);
    }

    private TimeState applyEvent(Step step, ClockReading now) {
        return switch (step.event()) {
            case "origin_proof" -> state.recordOriginProof(step.getProof(), now);
            case "delegated_proof" -> state.recordDelegatedProof(step.getProof());
            case "stored_proof" -> state.restoreProof(step.getProof(), now);
            case "recovery" -> state.observeRecovery(step.keyEpoch());
            case "outage" ->
                state.recordOutage(
                        step.getRoot(), AcceptedProofs.valueOf(step.missing().toUpperCase(Locale.ROOT)), now);
            default -> throw new AssertionError(step);
        };
    }

    private String evaluateQuery(Step step, ClockReading now) {
        return switch (step.event()) {
            case "root" -> {
                var judgement = state.observeRoot(step.getRoot(), now)
                        .judgeRoot(step.getRoot(), step.node(), step.isRenewed(), now);
                state = judgement.state();
                yield describeVerdict(judgement.verdict(), step);
            }
            case "fallback" -> {
                ServerDate date = step.date() == null ? null : new ServerDate(step.date(), now, now);
                TimeSource minSource = TimeSource.valueOf(step.minSource().toUpperCase(Locale.ROOT));
                List<ServerDate> dates = Stream.ofNullable(step.operatorDates())
                        .flatMap(List::stream)
                        .map(dateMillis -> new ServerDate(dateMillis, now, now))
                        .toList();
                yield describeVerdict(state.findFallback(step.getRoot(), date, dates, minSource, now), step);
            }
            case "renewal" -> state.isRenewalDue(AcceptedProofs.ORIGIN_OR_DELEGATED, now) ? "due" : "not_due";
            case "missing_signers" ->
                Stream.of(AcceptedProofs.ORIGIN_OR_DELEGATED, AcceptedProofs.ORIGIN)
                        .filter(state::isSignerMissing)
                        .map(accepted -> accepted.name().toLowerCase(Locale.ROOT))
                        .findFirst()
                        .orElse("none");
            default -> throw new AssertionError(step);
        };
    }

    private static String describeVerdict(Verdict verdict, Step step) {
        return switch (verdict) {
            case Verdict.Bounded(TimeSource source, var upperBound) -> {
                assertThat(upperBound.applyAsLong(step.getReading()))
                        .as("%s", step)
                        .isEqualTo(step.upperBound());
                yield source.getWireName();
            }
            case Verdict.NeedsProof(AcceptedProofs accepted) ->
                "needs_" + accepted.name().toLowerCase(Locale.ROOT);
            case Verdict.Refused _ -> "refused";
        };
    }
}
